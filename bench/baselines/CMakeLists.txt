# The transports that Emberline is measured against. They run on the same core, and are never installed.
add_executable(emberline-baseline main.cpp)
target_link_libraries(emberline-baseline PRIVATE emberline_cli)
