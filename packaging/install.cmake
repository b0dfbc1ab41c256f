# What `cmake --install` copies. The component "node" is for units; "core" is for C++ integrators.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS emberline COMPONENT node)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/emberline COMPONENT node
        PATTERN make* EXCLUDE)
install(DIRECTORY docs/ DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT node)

set(header_folder ${CMAKE_INSTALL_INCLUDEDIR}/emberline)
set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Emberline)
set_target_properties(emberline_core PROPERTIES EXPORT_NAME core)
target_compile_features(emberline_core PUBLIC cxx_std_20)
install(TARGETS emberline_core EXPORT EmberlineTargets COMPONENT core INCLUDES DESTINATION ${header_folder})
install(EXPORT EmberlineTargets NAMESPACE Emberline:: DESTINATION ${package_folder} COMPONENT core)
install(DIRECTORY src/core DESTINATION ${header_folder} COMPONENT core FILES_MATCHING PATTERN *.h)
write_basic_package_version_file(EmberlineConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES packaging/EmberlineConfig.cmake ${PROJECT_BINARY_DIR}/EmberlineConfigVersion.cmake
        DESTINATION ${package_folder} COMPONENT core)
