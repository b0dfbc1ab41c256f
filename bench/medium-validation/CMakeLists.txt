# Outside the normal build, because it needs ns-3. docs/medium-validation.md has the commands.
cmake_minimum_required(VERSION 3.25)
project(medium_validation LANGUAGES CXX)

set(BUILD_TESTING OFF)
add_subdirectory(../.. emberline EXCLUDE_FROM_ALL)
add_executable(on_emberline on_emberline.cpp)
target_compile_features(on_emberline PRIVATE cxx_std_20)
target_link_libraries(on_emberline PRIVATE emberline_radio)

# The headers of ns-3.37 do not compile as C++20.
add_executable(on_ns3 on_ns3.cpp)
set_target_properties(on_ns3 PROPERTIES CXX_STANDARD 17)
target_link_libraries(on_ns3 PRIVATE ns3-lr-wpan ns3-spectrum ns3-propagation ns3-mobility ns3-network ns3-core)
