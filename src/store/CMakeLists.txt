emberline_layer(store emberline_core SQLite::SQLite3 spdlog::spdlog HEADERS filesystem)
