// A provisioning folder holds one mesh: its register, and a bundle for each node, named by its id.
// Whatever is wrong with the roster or the folder throws InputError before anything is written.
#pragma once

#include <functional>
#include <map>

#include "field/register.h"
#include "scenario/roster.h"

namespace emberline {

inline constexpr std::string_view inherited_log_file = "inherited-log.jsonl";  // in a successor's folder

using BundleProgress = std::function<void(std::size_t written, std::size_t total)>;

struct Provisioned {
    MeshId mesh{};
    std::vector<NodeId> founders;
    std::vector<NodeId> added;
    std::vector<NodeId> replaced;
    std::vector<NodeId> pending;      // on the roster with zones, and not known to be in the mesh's log
    std::vector<NodeId> skipped;      // on the roster, with ids that the mesh had already
    std::size_t registered = 0;       // all the nodes that the mesh now has
    std::vector<NodeId> to_install;   // units of an earlier release, whose bundles have changed
    std::vector<NodeId> new_tokens;   // of those: they were not in the folder, and are written anew
    std::vector<NodeId> not_renamed;  // units for which the roster has another label than the mesh
    std::vector<std::string> shared_names;
};

[[nodiscard]] std::filesystem::path bundle_folder(const std::filesystem::path& folder, NodeId id);
[[nodiscard]] bool holds_mesh(const std::filesystem::path& folder);
// Rising.
[[nodiscard]] std::vector<NodeId> founders_of(const NodeConfig& mesh);

// Moves the bundles aside that bring an order which `known` lacks, so that none is taken for that of a unit
// in the field. Gives where they are now. `known` must have all of the mesh's orders.
std::vector<std::filesystem::path> set_untaken_bundles_aside(const Register& known,
                                                             const std::filesystem::path& folder);

// A fresh id, key and founders, as a bundle for no node. For a successor mesh, fill in its predecessor and
// inheritance before found_mesh().
[[nodiscard]] Bundle draw_mesh(const Roster& roster, std::span<const NodeId> not_founders = {},
                               int slowdown = 1);

// Draws an authority, and writes every unit's bundle into a new or empty folder. Only this ever writes a
// founder's entry. `enclose` may add the inherited log to the folder, before the mesh counts as made.
Provisioned found_mesh(const Bundle& mesh, const Roster& roster, const std::filesystem::path& folder,
                       const BundleProgress& progress, ProofPolicy policy = {},
                       const std::function<void()>& enclose = {});

// Throws what extend_mesh() would, and writes nothing.
void require_extensible(const Roster& roster, std::span<const NodeId> replace,
                        const std::filesystem::path& folder);
// The row of a retired unit may stay as it was. One that has changed is meant for another unit.
void require_retired_rows_kept(const Roster& roster, std::span<const NodeId> replace, const Register& known);
// Those to which extend_mesh() would give zones that the mesh does not await them in, unless their kind has
// no topic. Writes nothing.
[[nodiscard]] std::vector<NodeId> unawaited_units(const Roster& roster, std::span<const NodeId> replace,
                                                  const std::filesystem::path& folder);
// Only signs the enrolments. The next extend_mesh() writes their bundles.
void register_units(const Roster& roster, std::span<const NodeId> replace,
                    const std::filesystem::path& folder);
// Writes bundles for the roster's units that the folder's mesh does not have yet, and anew for `replace`.
// An id that the mesh has keeps its label. Until `tell` has returned, a later run lists this one's bundles
// too.
Provisioned extend_mesh(const Roster& roster, std::span<const NodeId> replace,
                        const std::filesystem::path& folder, const BundleProgress& progress,
                        const std::function<void(const Provisioned&)>& tell = {});

}  // namespace emberline
