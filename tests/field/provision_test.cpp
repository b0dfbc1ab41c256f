#include "field/provision.h"

#include <cmath>
#include <numbers>

#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "field/founders.h"
#include "field/layouts.h"
#include "support/refusal.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

void ignore_progress(std::size_t /*written*/, std::size_t /*total*/) {}

class Provisioning : public testing::Test {
public:
    ScratchFolder scratch;
    fs::path folder = scratch / "bundles";
    Roster roster{.units = generate_field({.nodes = 12, .consoles = 2})};
    Provisioned founded = found_mesh(draw_mesh(roster), roster, folder, ignore_progress);
    NodeId founder = founded.founders.front();

    Bundle bundle_of(NodeId id) const { return read_bundle(bundle_folder(folder, id)); }
    Provisioned extend(const std::vector<NodeId>& replace = {}) const {
        return extend_mesh(roster, replace, folder, ignore_progress);
    }
};

TEST_F(Provisioning, NodesShareTheMeshButNotTheirTokensAndOnlyFoundersHaveAnEntry) {
    const Bundle first = bundle_of(NodeId{1});
    ASSERT_EQ(first.config.founders.size(), voters_max);
    for (const Unit& unit : roster.units) {
        const Bundle bundle = bundle_of(unit.id);
        EXPECT_EQ(bundle.config.id, unit.id);
        EXPECT_EQ(bundle.config.role, unit.role);
        EXPECT_EQ(bundle.config.key, first.config.key);
        EXPECT_EQ(bundle.config.founders, first.config.founders);
        EXPECT_EQ(bundle.api_token == first.api_token, unit.id == NodeId{1});
        EXPECT_EQ(bundle.founder_entry, std::ranges::binary_search(founded.founders, unit.id));
    }
}

TEST_F(Provisioning, EachBundleHasItsOwnCredentialsAndOnlyTheRegisterHasTheAuthority) {
    const Register known = read_register(folder);
    const CredentialIssuer issuer{known.authority, known.roles};
    for (const Unit& unit : roster.units) {
        EXPECT_EQ(bundle_of(unit.id).config.credentials, issuer.credentials_for(unit.id));
        EXPECT_THAT(read_small_file(bundle_folder(folder, unit.id) / bundle_config_file),
                    testing::Not(testing::HasSubstr(key_to_hex(known.authority.secret))));
    }
}

TEST_F(Provisioning, NobodyElseCanReadAnything) {
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator{folder}) {
        EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry.path();
    }
}

TEST_F(Provisioning, FoundingAgainSharesNothingAndAvoidsTheMissingFounders) {
    const NodeConfig before = bundle_of(founder).config;
    const NodeConfig again = draw_mesh(roster, std::array{founder}).config;

    EXPECT_NE(again.key, before.key);
    EXPECT_NE(again.mesh, before.mesh);
    EXPECT_EQ(std::ranges::count(again.founders, founder, &Founder::node), 0);
    EXPECT_THAT([&] { found_mesh({again}, roster, folder, ignore_progress); },
                is_refused_with("not an empty folder"));
}

TEST_F(Provisioning, AnInterruptedFoundingIsRunAgainAndLeavesNoBundleOfItsOwn) {
    const fs::path second = scratch / "second";
    const auto interrupt = [](std::size_t written, std::size_t total) {
        if (written == total) {
            throw InputError("interrupted");
        }
    };
    const auto found = [&](const BundleProgress& progress) {
        return found_mesh(draw_mesh(roster), roster, second, progress);
    };
    EXPECT_THAT([&] { found(interrupt); }, is_refused_with("interrupted"));
    const NodeId dropped = roster.units.back().id;
    roster.units.pop_back();

    const fs::path notes = scratch.write("second/notes.txt", "somebody's own");
    EXPECT_THAT([&] { found(ignore_progress); }, is_refused_with("not an empty folder"));
    fs::remove(notes);
    const MeshId mesh = found(ignore_progress).mesh;
    EXPECT_EQ(read_bundle(bundle_folder(second, NodeId{1})).config.mesh, mesh);
    EXPECT_FALSE(exists(bundle_folder(second, dropped)));
    EXPECT_FALSE(exists(second / "UNFINISHED"));
}

TEST_F(Provisioning, ALaterNodeJoinsTheSameMeshAndChangesNoOtherBundle) {
    const Bundle before = bundle_of(founder);
    roster.units.push_back({.id = NodeId{700}});

    EXPECT_THAT(extend().added, ElementsAre(NodeId{700}));
    EXPECT_EQ(bundle_of(NodeId{700}).config.key, before.config.key);
    EXPECT_EQ(bundle_of(NodeId{700}).config.founders, before.config.founders);
    EXPECT_GT(before.config.nodes_at_founding, 0);
    EXPECT_EQ(bundle_of(NodeId{700}).config.nodes_at_founding, before.config.nodes_at_founding);
    EXPECT_EQ(bundle_of(founder).api_token, before.api_token);
    EXPECT_TRUE(bundle_of(founder).founder_entry);
    EXPECT_THAT(extend().added, IsEmpty());
}

TEST_F(Provisioning, AFoundersReplacementHasNoEntry) {
    const Bundle before = bundle_of(founder);

    EXPECT_THAT(extend({founder}).replaced, ElementsAre(founder));
    EXPECT_FALSE(bundle_of(founder).founder_entry);
    EXPECT_NE(bundle_of(founder).api_token, before.api_token);
}

TEST_F(Provisioning, ARoleChangesOnlyOnRequest) {
    roster.units[0].role = Role::relay;
    EXPECT_THAT([&] { extend(); }, is_refused_with("was provisioned as a console"));

    extend({NodeId{1}});
    EXPECT_EQ(bundle_of(NodeId{1}).config.role, Role::relay);
}

TEST_F(Provisioning, InstallingMovesTheEntrySoThatAReinstalledUnitHasNone) {
    const fs::path source = bundle_folder(folder, founder);
    const fs::path unit = scratch / "unit";
    install_bundle(source, unit);
    install_bundle(source, unit);
    EXPECT_TRUE(read_bundle(unit).founder_entry);
    EXPECT_FALSE(read_bundle(source).founder_entry);

    spend_founder_entry(unit);
    install_bundle(source, unit);
    EXPECT_FALSE(read_bundle(unit).founder_entry);
}

TEST_F(Provisioning, AnEntryLeftByAnotherNodesBundleCountsForNothing) {
    fs::copy(bundle_folder(folder, founder) / bundle_founder_file, bundle_folder(folder, NodeId{1}));
    EXPECT_FALSE(bundle_of(NodeId{1}).founder_entry);
}

TEST_F(Provisioning, AnEditedBundleIsRefused) {
    const fs::path file = bundle_folder(folder, NodeId{1}) / bundle_config_file;
    std::string text = read_small_file(file);
    write_private_file(file, text.replace(text.find("\"node\": 1,"), 10, "\"node\": 2,"));
    EXPECT_THAT([&] { bundle_of(NodeId{1}); }, is_refused_with("checksum"));
}

TEST_F(Provisioning, ASuccessorsInheritanceReachesNodesAddedLater) {
    Bundle heir = draw_mesh(roster);
    heir.predecessor = founded.mesh;
    heir.config.inheritance = {.entries = 41, .hash = 0xfedcba9876543210};
    folder = scratch / "successor";
    found_mesh(heir, roster, folder, ignore_progress);
    roster.units.push_back({.id = NodeId{700}});
    extend();

    EXPECT_EQ(bundle_of(NodeId{700}).predecessor, founded.mesh);
    EXPECT_EQ(bundle_of(NodeId{700}).config.inheritance, heir.config.inheritance);
}

TEST(Founders, AFireThatTakesAThirdOfTheFieldFromAnySideLeavesAMajority) {
    for (const Layout layout : {Layout::hex, Layout::lines, Layout::scatter}) {
        std::vector<Unit> units = generate_field({.layout = layout});
        std::vector<Founder> founders = choose_founders(units);
        founders.resize(voters_max);
        for (int degrees = 0; degrees < 360; degrees += 10) {
            const double bearing = degrees * std::numbers::pi / 180;
            std::ranges::sort(units, {}, [bearing](const Unit& unit) {
                return unit.place->x_m * std::cos(bearing) + unit.place->y_m * std::sin(bearing);
            });
            const auto burnt =
                std::ranges::count_if(std::span{units}.first(units.size() / 3), [&](const Unit& unit) {
                    return std::ranges::binary_search(founders, unit.id, {}, &Founder::node);
                });
            EXPECT_LE(burnt, voters_max / 2) << degrees;
        }
    }
}

}  // namespace
}  // namespace emberline
