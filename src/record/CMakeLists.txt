emberline_layer(record emberline_radio nlohmann_json::nlohmann_json HEADERS filesystem)
emberline_embed(emberline_record page/report.css)
