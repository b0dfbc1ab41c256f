# The transports that Emberline is measured against. They run on the same core, and are never installed.
add_executable(emberline-baseline envelope.cpp main.cpp mark_riders.cpp message_set.cpp mpl.cpp trickle.cpp)
target_include_directories(emberline-baseline PRIVATE ..)
target_link_libraries(emberline-baseline PRIVATE emberline_cli)
