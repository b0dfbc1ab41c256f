# What `cmake --install` copies. The component "node" is for units, "tools" for those who plan and simulate, and
# "core" for C++ integrators.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS emberline-unit COMPONENT node)
install(FILES README.md DESTINATION ${CMAKE_INSTALL_DOCDIR} COMPONENT node)
# The manual links to the examples.
install(DIRECTORY docs examples DESTINATION ${CMAKE_INSTALL_DOCDIR} USE_SOURCE_PERMISSIONS COMPONENT node
        PATTERN __pycache__ EXCLUDE)

# The unit's program looks for it there.
install(TARGETS emberline DESTINATION libexec/emberline COMPONENT tools)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/emberline COMPONENT tools
        PATTERN make* EXCLUDE PATTERN __pycache__ EXCLUDE)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/Emberline)
foreach(layer core store bundle)
  # An integrator may link them into a shared object, but cannot replace their functions.
  set_target_properties(emberline_${layer} PROPERTIES EXPORT_NAME ${layer} POSITION_INDEPENDENT_CODE ON)
  target_compile_options(emberline_${layer} PRIVATE -fno-semantic-interposition)
  target_compile_features(emberline_${layer} PUBLIC cxx_std_20)
  # The second folder serves programs that include <core/node.h>.
  install(TARGETS emberline_${layer} EXPORT EmberlineTargets COMPONENT core
          INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${CMAKE_INSTALL_INCLUDEDIR}/emberline)
endforeach()
install(EXPORT EmberlineTargets NAMESPACE Emberline:: DESTINATION ${package_folder} COMPONENT core)
install(SCRIPT cmake/public_headers.cmake COMPONENT core)
install(CODE "install_public_headers(\"${PROJECT_SOURCE_DIR}/src\"
                                     \"\${CMAKE_INSTALL_PREFIX}/${CMAKE_INSTALL_INCLUDEDIR}/emberline\"
                                     core/node.h core/base/require.h bundle/data_folder.h bundle/secrets.h)"
        COMPONENT core)
# The major version follows the formats. A program that was written for an earlier one still builds.
write_basic_package_version_file(EmberlineConfigVersion.cmake COMPATIBILITY AnyNewerVersion)
install(FILES packaging/EmberlineConfig.cmake ${PROJECT_BINARY_DIR}/EmberlineConfigVersion.cmake
        DESTINATION ${package_folder} COMPONENT core)
