# find_package(Emberline) gives the targets Emberline::core, Emberline::store and Emberline::bundle.
include(CMakeFindDependencyMacro)
find_dependency(Boost 1.81)
find_dependency(fmt)
find_dependency(nlohmann_json)
find_dependency(OpenSSL 3)
find_dependency(PkgConfig)
find_dependency(spdlog)
find_dependency(SQLite3)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(UTF8PROC REQUIRED IMPORTED_TARGET libutf8proc)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)

include(${CMAKE_CURRENT_LIST_DIR}/EmberlineTargets.cmake)
