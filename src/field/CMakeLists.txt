emberline_layer(field emberline_table nlohmann_json::nlohmann_json)
