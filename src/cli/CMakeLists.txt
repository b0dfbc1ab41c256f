emberline_layer(cli emberline_cluster emberline_daemon emberline_field emberline_record emberline_sim
                CLI11::CLI11 nlohmann_json::nlohmann_json)
set_source_files_properties(frame/program.cpp PROPERTIES COMPILE_DEFINITIONS EMBERLINE_VERSION="${PROJECT_VERSION}")

add_executable(emberline main.cpp)
target_link_libraries(emberline PRIVATE emberline_cli)
