emberline_layer(daemon emberline_core nlohmann_json::nlohmann_json Threads::Threads)
