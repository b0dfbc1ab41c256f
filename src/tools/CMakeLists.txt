emberline_layer(tools emberline_cli emberline_cluster emberline_sim HEADERS filesystem nlohmann/json.hpp)

# The program with every subcommand.
add_executable(emberline main.cpp)
target_link_libraries(emberline PRIVATE emberline_tools)
