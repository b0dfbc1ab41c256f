// A provisioning folder holds one mesh: its register, and a bundle for each node, named by its id.
// Whatever is wrong with the roster or the folder throws InputError before anything is written.
#pragma once

#include <functional>
#include <map>

#include "field/register.h"
#include "scenario/roster.h"

namespace emberline {

using BundleProgress = std::function<void(std::size_t written, std::size_t total)>;

struct Provisioned {
    MeshId mesh{};
    std::vector<NodeId> founders;
    std::vector<NodeId> added;
    std::vector<NodeId> replaced;
    std::vector<NodeId> voided;       // of the replaced: an order shuts their old bundles out
    std::vector<NodeId> still_valid;  // and those whose old bundles still work
    std::vector<NodeId> skipped;      // on the roster, with ids that the mesh had already
    std::size_t registered = 0;       // all the nodes that the mesh now has
    std::map<NodeId, Role> roles;     // of those
};

[[nodiscard]] std::filesystem::path bundle_folder(const std::filesystem::path& folder, NodeId id);
[[nodiscard]] bool holds_mesh(const std::filesystem::path& folder);
// For one of `roles`, with fresh API tokens, and as yet no credentials or founder's entry.
[[nodiscard]] Bundle blank_bundle(const Register& known, const std::map<NodeId, Role>& roles, NodeId id);

// A fresh id, key and founders, as a bundle for no node. For a successor mesh, fill in its predecessor and
// inheritance before found_mesh().
[[nodiscard]] Bundle draw_mesh(const Roster& roster, std::span<const NodeId> not_founders = {},
                               int slowdown = 1);

// Draws an authority, and writes every unit's bundle into a new or empty folder. Only this ever writes a
// founder's entry.
Provisioned found_mesh(const Bundle& mesh, const Roster& roster, const std::filesystem::path& folder,
                       const BundleProgress& progress, ProofPolicy policy = {});

// Writes bundles for the roster's units that the folder's mesh does not have yet, and anew for `replace`.
Provisioned extend_mesh(const Roster& roster, std::span<const NodeId> replace,
                        const std::filesystem::path& folder, const BundleProgress& progress);

}  // namespace emberline
