// Random tries cross random changes of the roster, at an old console, a new one and each relay.
#include <gmock/gmock.h>

#include <deque>

#include "core/base/random.h"
#include "core/port/crypto.h"
#include "core/service/admin/admin_issuer.h"
#include "core/service/admin/amendments.h"
#include "core/service/console/command_record.h"
#include "core/service/proof/proof.h"
#include "core/service/read/entry_search.h"
#include "core/service/roster/node_roster.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

constexpr SigningKey authority{3};
constexpr std::array gates{NodeId{3}, NodeId{4}, NodeId{5}, NodeId{6}, NodeId{7}};  // the last two come later

Directory founding() {
    return {{{gates[0], "a", {"north"}, {}, "gate"},
             {gates[1], "b", {"north"}, {}, "relay"},
             {gates[2], "c", {"south"}, {}, "gate"}}};
}

struct Witness {
    Witness(NodeId id, Role role, std::vector<NodeId> ids = {}) {
        config.id = id;
        config.role = role;
        config.roster = std::move(ids);
        config.directory = founding().share_of(id, role);
        node.sync();
        roster = std::make_unique<NodeRoster>(config, Recovered{node.disk.records}, *node.log, *node.writes,
                                              gossip);
        node.log->repeats().judge_names_with(
            [this](const Entry& entry) { return roster->has_stale_name(entry); });
    }

    void append(const Entry& entry) {
        node.append(entry);
        node.sync();
        const LogIndex index = node.log->tip().index;
        roster->on_entry(index, node.log->entry_store().peek(index).value());
    }

    [[nodiscard]] Entry read(LogIndex index) const {
        Entry entry = node.log->entry(index).value();
        roster->judge(entry);
        return entry;
    }

    NodeConfig config{.credentials = {public_key_of(authority)}};
    LogRig node;
    GossipStore gossip;
    std::unique_ptr<NodeRoster> roster;
};

// A key stands for its words: a name, both zones, or all three.
struct Words {
    std::string name;
    bool lists_zones = false;
};

Words words_of(std::uint64_t key) {
    return {key % 3 == 0 ? "" : std::string(1, "abc"[key / 3 % 3]), key % 3 < 2};
}

class Play {
public:
    explicit Play(Seed seed) : random_(seed) {
        nodes_.emplace_back(NodeId{1}, Role::console);
        nodes_.emplace_back(NodeId{2}, Role::console, std::vector(gates.begin(), gates.end()));
        for (const NodeId gate : gates) {
            nodes_.emplace_back(gate, Role::relay);
        }
        rosters_.push_back(present());
    }

    void step() { random_.below(3) == 0 ? change_roster() : give_try(); }

    void check() {
        std::set<std::uint64_t> counted;
        for (const auto& [index, given] : tries_) {
            SCOPED_TRACE(index);
            const bool counts =
                given.entry.verdict == Verdict::applies || given.entry.verdict == Verdict::overridden;
            EXPECT_EQ(counts, counted.insert(given.key).second) << "only a key's first try counts";
            if (counts) {
                check_verdict(given);
            } else if (words_of(given.key).lists_zones) {
                EXPECT_EQ(given.entry.verdict, Verdict::repeat) << "any new member can check the first try";
            }
            for (Witness& node : nodes_) {
                EXPECT_EQ(node.read(index), given.entry) << "it reads alike at every node, and for ever";
                EXPECT_EQ(EntryFilter{.zone = "south"}.matches(given.entry, *node.roster),
                          words_of(given.key).lists_zones && given.entry.verdict != Verdict::repeat);
            }
            check_labels(index);
        }
    }

private:
    struct Try {
        std::uint64_t key = 0;
        std::size_t seen = 0;  // entries, by its console
        Entry entry;
    };

    [[nodiscard]] const RosterLog& present() const { return nodes_.front().roster->history(); }

    void append(const Entry& entry) {
        for (Witness& node : nodes_) {
            node.append(entry);
        }
        rosters_.push_back(present());
    }

    // No two running units have one name.
    UnitLabel any_label(NodeId id) {
        std::string name(1, "abcd"[random_.below(4)]);
        if (std::ranges::any_of(present().called(name),
                                [&](NodeId other) { return present().lists(other); })) {
            name = present().lists(id) ? present().name_at(id, end_of_log) : "";
        }
        return {id,
                name,
                {random_.below(2) == 0 ? "north" : "south"},
                {},
                random_.below(2) == 0 ? "gate" : "relay"};
    }

    void change_roster() {
        const NodeId id = gates.at(random_.below(gates.size()));
        const Holder holder = present().holder(id);
        if (holder.is_retired) {
            return;
        }
        if (!present().lists(id)) {
            append({.payload = sign_admin_record(
                        authority, Enrolment{.id = id, .incarnation = {1}, .label = any_label(id)})});
            EXPECT_TRUE(present().lists(id));
        } else if (random_.below(4) == 0) {
            UnitRecord record{.number = present().number() + 1,
                              .salt = 0,
                              .retired = {{id, holder.incarnation.generation}}};
            record.previous = last_record_.empty() ? AdminName{} : name_of_admin_record(last_record_);
            append({.payload = last_record_ = sign_admin_record(authority, record)});
            EXPECT_FALSE(present().lists(id));
        } else {
            const LabelChange change{{any_label(id)}, random_.below(8) == 0};
            for (const Bytes& record : sign_amendments(present(), change, last_record_, authority)) {
                append({.payload = last_record_ = record});
            }
        }
    }

    void give_try() {
        const std::uint64_t key = random_.below(18);
        const std::size_t seen =
            rosters_.size() - 1 - random_.below(std::min<std::size_t>(rosters_.size(), 8));
        const RosterLog& known = rosters_.at(seen);
        const Words words = words_of(key);
        Submission submission{.payload = Bytes(key % 2 == 0 ? 5 : 170, 1),
                              .targets = known.called(words.name),
                              .by_name = true,
                              .roster_number = known.number()};
        if (submission.targets.size() != (words.name.empty() ? 0 : 1)) {
            return;
        }
        if (words.lists_zones) {
            submission.named_units = submission.targets;
            submission.listed_zones = {"north", "south"};
            std::set<NodeId> units{submission.targets.begin(), submission.targets.end()};
            for (const std::string& zone : submission.listed_zones) {
                std::ranges::copy(known.members(zone), std::inserter(units, units.end()));
            }
            submission.targets.assign(units.begin(), units.end());
        }
        if (submission.targets.empty()) {
            return;
        }
        Entry entry = entry_of(submission);
        entry.retry_tag = packed({.hash = key, .is_checked = true});
        set_blank_proof(entry, weakest_proof(entry));
        append(entry);
        const LogIndex index = rosters_.size() - 1;
        tries_[index] = {key, seen, nodes_.front().read(index)};
        EXPECT_EQ(tries_[index].entry.wording, entry.wording);
    }

    void check_verdict(const Try& given) const {
        const std::string name = words_of(given.key).name;
        const RosterLog& known = rosters_.at(given.seen);
        const RosterLog& then = rosters_.at(given.entry.index);
        if (name.empty() || (known.number() == then.number() && known.called(name) == then.called(name))) {
            EXPECT_EQ(given.entry.verdict, Verdict::applies) << "it relied on nothing that has changed";
        } else if (const NodeId meant = known.called(name).front();
                   known.lists(meant) && std::ranges::count(then.called(name), meant) == 0) {
            EXPECT_EQ(given.entry.verdict, Verdict::overridden) << "its name has moved";
        }
    }

    void check_labels(LogIndex index) const {
        const LogIndex entries = rosters_.size() - 1;
        const RosterLog successor{
            FoundingRoster{.directory = founding(), .inherited = entries, .former = present().past(entries)}};
        for (const NodeId gate : gates) {
            const UnitLabel then = rosters_.at(index).directory().label_of(gate);
            EXPECT_EQ(successor.label_at(gate, index), then);
            for (const Witness& node : nodes_) {
                if (node.config.role == Role::console || node.config.id == gate) {
                    EXPECT_EQ(node.roster->history().label_at(gate, index), then);
                }
            }
        }
    }

    Random random_;
    std::deque<Witness> nodes_;
    std::vector<RosterLog> rosters_;  // the model: a copy after each entry
    std::map<LogIndex, Try> tries_;
    Bytes last_record_;
};

TEST(RosterMeaning, ARetryCountsOnceAndAnEntryMeansTheSameForEverAtEveryNode) {
    for (std::uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
        SCOPED_TRACE(seed);
        Play play{Seed{seed}};
        for (int step = 0; step < 30; ++step) {
            play.step();
        }
        play.check();
    }
}

TEST(RosterMeaning, ANewUnitTakesARetiredOnesName) {
    RosterLog roster{FoundingRoster{founding()}};
    roster.apply(1, UnitRecord{.number = 1, .amended = {{{gates[1], "b"}}}});
    roster.apply(2, UnitRecord{.number = 2, .retired = {{gates[0], 0}, {gates[1], 0}}});
    EXPECT_FALSE(roster.may_have_heir(gates[0], 1, 3));
    roster.apply(3, Enrolment{.id = gates[3], .incarnation = {1}, .label = UnitLabel{gates[3], "a"}});
    EXPECT_FALSE(roster.may_have_heir(gates[1], 1, 4));
    roster.apply(4, Enrolment{.id = gates[4], .incarnation = {1}, .label = UnitLabel{gates[4], "b"}});
    EXPECT_TRUE(roster.may_have_heir(gates[0], 1, 5));
    EXPECT_TRUE(roster.may_have_heir(gates[1], 2, 5));
}

TEST(RosterMeaning, ARetirementTellsRelaysWhichNameMayPassOn) {
    Directory names;
    std::vector<NodeId> ids;
    for (std::uint16_t id = 10; id < 70; ++id) {
        names.add(
            {ids.emplace_back(NodeId{id}), std::to_string(id) + std::string(unit_name_bytes_max - 2, 'g')});
    }
    AdminHistory history;
    Authority office;
    order_retirement(ids, 1, office, {}, history, names);
    ASSERT_GT(history.orders.size(), 1U);
    RosterLog relay{FoundingRoster{.only_of = gates[0]}};
    RosterLog console{FoundingRoster{names}};
    for (RosterLog* const roster : {&relay, &console}) {
        const Directory before = roster->directory();
        LogIndex index = 0;
        for (const Bytes& order : history.orders) {
            ASSERT_TRUE(roster->apply(++index, read_order_as<UnitRecord>(order).value()));
        }
        EXPECT_EQ(roster->directory(), before);
        EXPECT_EQ(roster->retired().size(), ids.size());
        const AdminNumber retirements = roster->number();
        roster->apply(++index, UnitRecord{.number = retirements + 1,
                                          .amended = {{{gates[1], names.label_of(ids[1]).name}}}});
        roster->apply(++index, Enrolment{.id = gates[2],
                                         .incarnation = {1},
                                         .label = UnitLabel{gates[2], names.label_of(ids[50]).name}});
        for (const NodeId id : ids) {
            for (const AdminNumber known : {AdminNumber{0}, retirements}) {
                EXPECT_EQ(roster->may_have_heir(id, known, index + 1), id == ids[1] || id == ids[50]);
            }
        }
    }
}

TEST(RosterMeaning, TriesOfTheLastReleaseKeepTheirVerdicts) {
    Witness relay{gates[0], Role::relay};
    Entry entry{.payload = Bytes(180), .by_name = true, .retry_tag = packed({.hash = 1})};
    for (const NodeId gate : {gates[0], gates[1], gates[2]}) {
        entry.targets = {gate};
        entry.wording = gate == gates[2] ? std::optional{Wording{}} : std::nullopt;
        set_blank_proof(entry, ProofKind::macs);
        relay.append(entry);
    }
    EXPECT_EQ(relay.read(2).verdict, Verdict::applies);
    EXPECT_EQ(relay.read(3).repeat_of, 1U);
}

}  // namespace
}  // namespace emberline
