#include "core/port/folder_owner.h"

#include <fmt/format.h>

#include "core/base/formats.h"
#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {

void check_folder_owner(std::string_view folder, const FolderOwner& found, MeshId mesh, NodeId node) {
    if (!reads_disk_format(found.format)) {
        throw InputError(fmt::format("{} is in disk format {}, and this version of emberline uses format {}",
                                     folder, found.format, disk_format_version));
    }
    if (found.mesh != mesh) {
        throw InputError(fmt::format("{} belongs to mesh {}, and the bundle is for mesh {}", folder,
                                     hex_name(found.mesh), hex_name(mesh)));
    }
    if (found.node != node) {
        throw InputError(fmt::format(
            "{} belongs to node {}, and the bundle is for node {}; to copy a log, use `emberline log export`",
            folder, fmt::underlying(found.node), fmt::underlying(node)));
    }
}

}  // namespace emberline
