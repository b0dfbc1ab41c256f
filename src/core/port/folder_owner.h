#pragma once

#include <string_view>

#include "core/base/types.h"

namespace emberline {

// Whose data a folder holds. Only the format is known of one in a format that this program does not read.
struct FolderOwner {
    unsigned format = 0;
    MeshId mesh{};
    NodeId node{};
};

// Throws InputError, which names the `folder`, unless that node of that mesh may use it.
void check_folder_owner(std::string_view folder, const FolderOwner& found, MeshId mesh, NodeId node);

}  // namespace emberline
