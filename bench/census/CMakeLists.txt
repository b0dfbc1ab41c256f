# What watching the units costs, in virtual time. It is a benchmark, and is never installed.
add_executable(emberline-census main.cpp)
target_link_libraries(emberline-census PRIVATE emberline_tools)
