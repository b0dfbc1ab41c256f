// A mesh's register holds all that is needed to add nodes later. It never goes on a unit.
#pragma once

#include <algorithm>

#include "bundle/bundle.h"
#include "core/service/admin/admin_issuer.h"
#include "store/files.h"

namespace emberline {

inline constexpr std::string_view register_file = "mesh.json";

// Bundles that the register has issued, and that `provision` has yet to write and report.
struct UntoldBundles {
    std::set<NodeId> added;
    std::set<NodeId> replaced;
    std::set<NodeId> renewed;     // units of an earlier release, whose bundles lacked keys
    std::set<NodeId> new_tokens;  // of those: their bundles were not in the folder
    bool operator==(const UntoldBundles&) const = default;
};

struct Register {
    Bundle mesh;  // for no node, with the founding roster
    std::map<NodeId, Role> roles;
    Authority authority;
    AdminHistory history;
    // As the mesh last showed them, and of the units that have been added since.
    Directory names;
    std::set<NodeId> retired;
    std::set<NodeId>
        returning;  // retired ids with a new bundle, which the mesh is not known to have enrolled
    // The enrolment of the first bundle since each id was added or retired. A later bundle may be a spare.
    std::map<NodeId, Bytes> first_enrolments;
    bool renews_consoles = false;  // it is of an earlier release, whose consoles may lack pair keys
    UntoldBundles untold;
    std::uint64_t last_history = 0;  // the serial of the last that it has signed
    LogIndex last_incident = 0;      // where `new-incident` last began one

    [[nodiscard]] bool is_founding_unit(NodeId id) const {
        return std::ranges::binary_search(mesh.config.roster, id);
    }
    [[nodiscard]] std::vector<NodeId> ids() const;  // rising
    // Without the retired, as a console finds them.
    [[nodiscard]] std::vector<NodeId> called(std::string_view name) const;
    // Makes the present units and names the founding roster.
    void fix_founding_roster();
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
