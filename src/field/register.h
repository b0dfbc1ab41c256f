// A mesh's register holds all that is needed to add nodes later. It never goes on a unit.
#pragma once

#include "bundle/bundle.h"
#include "core/service/admin/admin_issuer.h"
#include "store/files.h"

namespace emberline {

inline constexpr std::string_view register_file = "mesh.json";

struct Register {
    Bundle mesh;  // for no node
    std::map<NodeId, Role> roles;
    Authority authority;
    AdminHistory history;
    Directory names;
    // The roster has contradicted `names` since this revision, so consoles' bundles claim no later one.
    std::optional<std::uint32_t> undisputed_revision;
    bool is_copy = false;  // it is not the file that was written, and no roster has been held against it yet
    // What no order tells an old copy: whether the mesh has had later names, which revoked relays have had
    // new bundles, and which relays may be in other zones than `names` says.
    bool may_lack_revisions = false;
    std::uint32_t revision_in_field = 0;  // the mesh's highest, when this copy was brought up to date
    std::set<NodeId> may_be_replaced;
    std::set<NodeId> may_have_moved;
};

// To look at it. Throws InputError if it is missing or damaged, or has no authority.
[[nodiscard]] Register read_register(const std::filesystem::path& folder);
// The same, but a register of release 1.0.0 is taken to have that authority.
[[nodiscard]] Register read_register(const std::filesystem::path& folder, const Authority& if_none);

// The only way to write a register. It keeps every other writer out of the folder for as long as it lives.
class RegisterLock {
public:
    // Waits for another holder, and throws InputError if that takes too long.
    explicit RegisterLock(const std::filesystem::path& folder);

    [[nodiscard]] Register read() const { return read_register(folder_); }
    void write(const Register& known, std::string_view file = register_file) const;

private:
    std::filesystem::path folder_;
    File lock_;
};

}  // namespace emberline
