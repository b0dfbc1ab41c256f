add_executable(emberline-cases main.cpp)
target_link_libraries(emberline-cases PRIVATE emberline_tools)
