# What a revocation costs a simulated mesh. It is never installed.
add_executable(emberline-revocation main.cpp)
target_link_libraries(emberline-revocation PRIVATE emberline_tools)
