emberline_layer(daemon emberline_store emberline_field emberline_airlink nlohmann_json::nlohmann_json Threads::Threads)
emberline_embed(emberline_daemon web/console.html web/console.css web/console.js)
