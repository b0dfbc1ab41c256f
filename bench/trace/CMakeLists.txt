add_executable(emberline-trace legs.cpp main.cpp)
target_include_directories(emberline-trace PRIVATE ..)
target_link_libraries(emberline-trace PRIVATE emberline_tools)
