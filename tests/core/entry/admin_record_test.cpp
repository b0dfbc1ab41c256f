// The authority's orders, and what one node makes of them.
#include <gmock/gmock.h>

#include "core/base/require.h"
#include "core/service/admin/admin_issuer.h"
#include "core/service/admin/key_store.h"
#include "core/service/admin/key_wrap.h"
#include "core/support/log_rig.h"
#include "core/wire/frame_cipher.h"
#include "core/wire/key_answer.h"
#include "core/wire/key_call.h"

namespace emberline {
namespace {

constexpr NodeId console{1};
constexpr NodeId other_console{2};
constexpr NodeId relay{3};

class Orders : public testing::Test {
protected:
    void change(const UnitChange& what) { order_change(what, authority, roles, history); }
    void deliver(LogIndex index, const Bytes& order) {
        node.grow_to(index - 1);
        node.append({.payload = order});
        chain.on_entry(index, node.log->entry_store().peek(index).value());
    }
    void deliver_pages() {
        for (const Bytes& page : history.pages) {
            keys.add_page(read_order_as<KeyPage>(page).value(), page);
        }
    }
    [[nodiscard]] KeyWrap wrap_for_relay() const {
        return read_order_as<KeyPage>(history.pages.front()).value().wraps.at(relay);
    }
    [[nodiscard]] KeyAnswer answer_with(KeyNumber number, NodeId asker, const KeyWrap& wrap) const {
        return {number, {{asker, tagged_wrap(history.keys.at(number), {number, {{asker, {wrap}}}}, asker)}}};
    }

    Authority authority{{7}};
    std::map<NodeId, Role> roles{
        {console, Role::console}, {other_console, Role::console}, {relay, Role::relay}};
    AdminHistory history;
    const NodeConfig config{.id = relay,
                            .credentials = CredentialIssuer{authority, roles}.credentials_for(relay)};
    WriteQueue writes;
    GossipStore notices;
    LogRig node;
    AdminChain chain{config, {}, node.log->entry_store(), writes, notices};
    KeyStore keys{config, {}, writes, notices};
};

TEST_F(Orders, EachIsInForceFromItsIndex) {
    change({.revoked = {console}});
    change({.added = {{console, Role::console}}});
    deliver(10, history.orders[0]);
    deliver(20, history.orders[1]);
    deliver(30, history.orders[0]);  // a repeat
    EXPECT_EQ(chain.console_key(console, 9), config.credentials.consoles.at(console));
    EXPECT_EQ(chain.console_key(console, 10), std::nullopt);
    EXPECT_EQ(chain.console_key(console, 19), std::nullopt);
    EXPECT_EQ(chain.console_key(console, 31),
              CredentialIssuer(authority, roles).credentials_for(relay).consoles.at(console));
    EXPECT_TRUE(chain.console_key(other_console, 31));
    EXPECT_FALSE(chain.console_key(relay, 31));
}

TEST_F(Orders, OneCountsOnlyAfterTheOneThatItNames) {
    AdminHistory rival;
    auto rival_authority = authority;
    order_change({.revoked = {other_console}}, rival_authority, roles, rival);
    order_change({.revoked = {relay}}, rival_authority, roles, rival);
    change({.revoked = {console}});
    change({.new_key = true});

    deliver(1, history.orders[1]);
    deliver(2, history.orders[0]);
    deliver(3, rival.orders[0]);
    deliver(4, rival.orders[1]);
    EXPECT_EQ(chain.count(), 1);
    deliver(5, history.orders[1]);
    EXPECT_EQ(chain.signed_records(),
              (std::map<LogIndex, Bytes>{{2, history.orders[0]}, {5, history.orders[1]}}));
}

TEST_F(Orders, AnotherKeysOrderOrPageCountsForNothing) {
    authority.secret = {8};
    change({.revoked = {console}});
    deliver(1, history.orders[0]);
    deliver_pages();
    EXPECT_EQ(chain.count(), 0);
    EXPECT_EQ(keys.next(), std::nullopt);
    EXPECT_THAT(notices.notices(), testing::IsEmpty());
}

TEST_F(Orders, NoBitOfOneCanBeChanged) {
    change({.revoked = {console}, .added = {{console, Role::console}}});
    for (Bytes order : open_orders(history)) {
        ASSERT_TRUE(read_order(order) && is_order_of(authority.public_key(), order));
        for (std::uint8_t& byte : order) {
            byte ^= 1U;
            EXPECT_FALSE(is_order_of(authority.public_key(), order));
            byte ^= 1U;
        }
    }
}

TEST_F(Orders, ARevokedNodeGetsNoWrapAndAWrapOpensOnlyForItsHolderAndNumber) {
    change({.revoked = {console}});
    EXPECT_FALSE(read_order_as<KeyPage>(history.pages.front()).value().wraps.contains(console));
    const NodeKey own = config.credentials.own;
    EXPECT_EQ(unwrap_key(own, 1, wrap_for_relay()), history.keys.at(1));
    EXPECT_FALSE(unwrap_key(own, 2, wrap_for_relay()));
    EXPECT_FALSE(unwrap_key(authority.node_key(other_console), 1, wrap_for_relay()));
}

TEST_F(Orders, AReplacementsWrapDoesNotOpenForTheOldUnit) {
    change({.revoked = {relay}, .added = {{relay, Role::relay}}});
    keys.hear_answer({}, answer_with(1, relay, wrap_for_relay()));
    EXPECT_EQ(keys.number(), 0);
    EXPECT_TRUE(unwrap_key(authority.node_key(relay), 1, wrap_for_relay()));
}

TEST_F(Orders, ANodeKeepsOnlyTheNewestKeyAndItsWraps) {
    change({.revoked = {console}});
    const KeyAnswer old_answer = answer_with(1, relay, wrap_for_relay());
    deliver_pages();
    keys.switch_to_next();
    ASSERT_TRUE(keys.wrap_for(other_console));
    change({.revoked = {other_console}});
    deliver_pages();
    keys.switch_to_next();
    keys.hear_answer({}, old_answer);
    EXPECT_EQ(keys.keys(), (MeshKeys{{2, history.keys.at(2)}}));
    EXPECT_FALSE(keys.wrap_for(other_console));
    EXPECT_THAT(notices.notices(), testing::SizeIs(1));
}

TEST_F(Orders, AChangeTooLongForOneOrderTakesSeveralAndTheLargestMeshFitsItsPages) {
    UnitChange what;
    for (std::uint32_t id = 4; id <= 65535; ++id) {
        roles[static_cast<NodeId>(id)] = Role::relay;
    }
    for (std::uint16_t id = 1; id <= 2 * order_voided_max + 1; ++id) {
        what.revoked.push_back(NodeId{id});
        what.added[NodeId{id}] = id <= consoles_max ? Role::console : Role::relay;
    }
    change(what);
    for (std::size_t place = 0; place < history.orders.size(); ++place) {
        deliver(place + 1, history.orders[place]);
    }
    EXPECT_EQ(chain.count(), 8);
    EXPECT_THAT(chain.voided(0), testing::SizeIs(what.revoked.size()));
    EXPECT_THAT(chain.former_members(), testing::IsEmpty());
    EXPECT_EQ(read_order_as<KeyPage>(history.pages.back()).value().pages, key_pages_max);
}

TEST_F(Orders, ARegisterTakesOnlyItsOwnAuthoritysOrdersAndInTheirOrder) {
    change({.revoked = {console}});
    change({.revoked = {relay}});
    AdminHistory old;
    Authority stranger{{9}};
    EXPECT_THROW(restore_orders(history.orders, 2, stranger, roles, old), InputError);
    EXPECT_THROW(restore_orders({history.orders[1]}, 2, authority, roles, old), InputError);
}

TEST_F(Orders, ARestoredRegisterFinishesAChangeOfKeyThatWasLeftOpen) {
    Authority old_authority = authority;
    AdminHistory old;
    change({.revoked = {console}});
    restore_orders(history.orders, 0, old_authority, roles, old);
    EXPECT_EQ(newest_key(old), 2);
    EXPECT_FALSE(read_order_as<KeyPage>(old.pages.at(0)).value().wraps.contains(console));
}

TEST_F(Orders, AnIdThatIsRevokedAlreadyIsVoidedAgain) {
    change({.revoked = {relay}});
    confirm_orders(history);
    const NodeKey of_replacement = authority.node_key(relay);
    change({.revoked = {relay}});
    EXPECT_THAT(voided_after(history, 1), testing::ElementsAre(relay));
    EXPECT_NE(authority.node_key(relay), of_replacement);
}

TEST_F(Orders, TwoCopiesOfARegisterMakeNeitherTheSameOrderNorTheSameKeys) {
    Authority copy = authority;
    AdminHistory of_copy;
    constexpr NodeId spare{9};
    UnitChange what{
        .revoked = {console}, .added = {{console, Role::console}, {spare, Role::console}}, .salt = 1};
    auto roles_of_copy = roles;
    change(what);
    what.salt = ~AdminSalt{0};
    order_change(what, copy, roles_of_copy, of_copy);
    EXPECT_EQ(read_order_as<UnitRecord>(of_copy.orders.at(0)).value().salt, what.salt);
    EXPECT_NE(of_copy.keys, history.keys);
    EXPECT_NE(copy.node_key(console), authority.node_key(console));
    EXPECT_NE(copy.console_key(console), authority.console_key(console));
    EXPECT_NE(copy.console_key(spare), authority.console_key(spare));
}

TEST_F(Orders, ARestoredRegisterRevokesAgainWhatTheMeshNeverTook) {
    Authority copy = authority;
    AdminHistory of_copy;
    auto roles_of_copy = roles;
    constexpr NodeId spare{9};
    order_change(
        {.revoked = {console}, .added = {{console, Role::console}, {spare, Role::console}}, .salt = 1}, copy,
        roles_of_copy, of_copy);
    change({.revoked = {relay}, .salt = 2});
    restore_orders(history.orders, 1, copy, roles_of_copy, of_copy, 3);
    EXPECT_THAT(voided_after(of_copy, of_copy.confirmed), testing::ElementsAre(console));
    EXPECT_EQ(newest_key(of_copy), 2);
    EXPECT_EQ(copy.node_key(relay), authority.node_key(relay));
    EXPECT_EQ(roles_of_copy, roles);
}

TEST_F(Orders, AReplacementThatTheRegisterDoesNotKnowOfGetsTheNextKeyAndTheOldUnitDoesNot) {
    change({.revoked = {relay}});
    confirm_orders(history);
    change({.revoked = {console}});
    EXPECT_EQ(unwrap_key(authority.node_key(relay), 2, wrap_for_relay()), history.keys.at(2));
    EXPECT_FALSE(unwrap_key(config.credentials.own, 2, wrap_for_relay()));
}

TEST_F(Orders, TheMeshsKeyReplacesTheBundlesOfAnOrderThatWasLost) {
    NodeConfig misled = config;
    misled.orders.later_keys[1] = {42};
    KeyStore store{misled, {}, writes, notices};
    change({.revoked = {console}});
    store.hear_answer({}, answer_with(1, relay, wrap_for_relay()));
    EXPECT_EQ(store.keys(), history.keys);
}

TEST_F(Orders, AKeyIsForTheHolderAndItsSparesAndNotForTheUnitsThatItReplaced) {
    std::vector<NodeConfig> units{config};
    for (AdminSalt salt = 1; salt <= 3; ++salt) {
        enrol(relay, Role::relay, std::nullopt, salt, authority, roles, history);
        units.push_back(
            {.id = relay, .credentials = CredentialIssuer{authority, roles}.credentials_for(relay)});
        apply_history(history, units.back());
    }
    const auto readers_of_new_key = [&] {
        change({.new_key = true});
        std::string marks;
        for (const NodeConfig& unit : units) {
            KeyStore store{unit, {}, writes, notices};
            store.hear_answer({}, answer_with(newest_key(history), relay, wrap_for_relay()));
            marks += store.number() > 0 ? '+' : '-';
        }
        return marks;
    };
    EXPECT_EQ(readers_of_new_key(), "++++");
    note_enrolment(units[2].orders.open.back(), authority, roles, history);
    EXPECT_EQ(history.displaced, std::set{relay});
    EXPECT_EQ(readers_of_new_key(), "--++");
    EXPECT_TRUE(history.displaced.empty());
    order_retirement(std::array{relay}, 4, authority, roles, history);
    EXPECT_EQ(readers_of_new_key(), "----");
}

class GroupedOrders : public Orders {
protected:
    void found(unsigned units, unsigned id_step) {
        for (unsigned unit = 1; unit <= units; ++unit) {
            roles.try_emplace(static_cast<NodeId>(unit * id_step), Role::relay);
        }
        for (const auto& [id, role] : roles) {
            authority.grouped.insert(id);
        }
    }
    [[nodiscard]] NodeConfig bundle_of(NodeId id) const {
        return {.id = id,
                .credentials = CredentialIssuer{authority, {{id, Role::relay}}}.credentials_for(id)};
    }
    [[nodiscard]] bool gets_key(const NodeConfig& unit) {
        KeyStore store{unit, {}, writes, notices};
        for (const Bytes& page : history.pages) {
            store.add_page(read_order_as<KeyPage>(page).value(), page);
        }
        return store.keys().contains(newest_key(history));
    }
    // It tries each of its keys on everybody's wrap.
    [[nodiscard]] bool can_open_any_wrap(const NodeConfig& unit) {
        KeyStore store{unit, {}, writes, notices};
        for (const Bytes& bytes : history.pages) {
            const KeyPage page = read_order_as<KeyPage>(bytes).value();
            for (const auto& [id, wrap] : page.wraps) {
                store.hear_answer({}, answer_with(page.number, unit.id, wrap));
            }
        }
        return store.number() > 0;
    }
};

TEST_F(GroupedOrders, OnePageRevokesOneOfThreeThousandAndAnswersForAllOthers) {
    found(3000, 7);
    const NodeId stolen{7000};
    change({.revoked = {stolen}});
    EXPECT_EQ(history.pages.size(), 1);
    const NodeConfig present = bundle_of(relay);
    KeyStore answerer{present, {}, writes, notices};
    answerer.add_page(read_order_as<KeyPage>(history.pages.front()).value(), history.pages.front());
    answerer.switch_to_next();
    for (const auto& [id, role] : roles) {
        ASSERT_EQ(answerer.wrap_for(id).has_value(), id != stolen);
    }
    const NodeConfig returning = bundle_of(NodeId{14'000});
    KeyStore store{returning, {}, writes, notices};
    store.hear_answer({}, answer_with(1, returning.id, answerer.wrap_for(returning.id).value()));
    EXPECT_EQ(store.keys(), history.keys);
}

TEST_F(GroupedOrders, NoUnitThatHasEndedOpensAnyLaterWrap) {
    found(64, 1);
    const NodeId revoked{9};
    const NodeId replaced{20};
    const NodeId retired{41};
    const NodeId with_spare{50};
    const NodeId added{70};
    const NodeId unknown{71};  // as from another copy of the register
    const std::array ended{bundle_of(revoked), bundle_of(replaced), bundle_of(retired), bundle_of(unknown)};
    change({.revoked = {revoked}});
    confirm_orders(history);
    for (const NodeId id : {revoked, replaced, with_spare, added}) {
        enrol(id, Role::relay, std::nullopt, 1, authority, roles, history);
    }
    note_enrolment(history.enrolments.at(replaced), authority, roles, history);
    order_retirement(std::array{retired}, 2, authority, roles, history);
    restore_orders(history.orders, 1, authority, roles, history, 3);
    change({.new_key = true});
    EXPECT_EQ(history.pages.size(), 1);
    for (const NodeConfig& unit : ended) {
        EXPECT_FALSE(can_open_any_wrap(unit));
    }
    for (const auto& [id, role] : roles) {
        EXPECT_EQ(gets_key(bundle_of(id)), id != retired);
    }
}

TEST_F(GroupedOrders, ManyScatteredLossesTakeSeveralPages) {
    found(600, 100);
    UnitChange losses;
    for (unsigned id = 100; id < 60'000; id += 2000) {
        losses.revoked.push_back(static_cast<NodeId>(id));
    }
    const NodeConfig lost = bundle_of(losses.revoked.back());
    change(losses);
    EXPECT_THAT(history.pages.size(), testing::AllOf(testing::Gt(1), testing::Lt(8)));
    EXPECT_FALSE(can_open_any_wrap(lost));
    EXPECT_TRUE(gets_key(bundle_of(NodeId{60'000})));
}

TEST(KeyCall, IsReadOnlyInItsMeshAndOnlyUnchanged) {
    const KeyCall call{relay, ~ViewNumber{0}, ~KeyNumber{0}, UINT16_MAX};
    const Bytes frame = write_key_call(MeshId{1}, call);
    EXPECT_EQ(read_key_call(MeshId{1}, frame), call);
    EXPECT_FALSE(read_key_call(MeshId{2}, frame));
    EXPECT_FALSE(read_label(frame));
    EXPECT_FALSE(read_key_answer(frame));
    for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
        Bytes changed = frame;
        changed[bit / 8] ^= 1U << bit % 8;
        EXPECT_FALSE(read_key_call(MeshId{1}, changed));
    }
}

TEST_F(Orders, ANodeThatEntersAHistoryHandsOnASwapThatItKnewOnlyPastItsLog) {
    enrol(other_console, Role::console, {}, 1, authority, roles, history);
    const Bytes swap = history.enrolments.at(other_console);
    GossipStore lost_sides;
    AdminChain lost{config, {}, node.log->entry_store(), writes, lost_sides};
    LogRig further;
    further.grow_to(4);
    further.append({.payload = swap});
    lost.on_entry(5, further.log->entry_store().peek(5).value());
    chain.hear(lost_sides.notices().begin()->second);
    ASSERT_THAT(chain.handed_on(), testing::IsEmpty());
    ASSERT_EQ(notices.notices().size(), 1U);

    chain.enter_history();
    EXPECT_THAT(chain.handed_on(), testing::ElementsAre(swap));
    EXPECT_EQ(notices.notices().begin()->second.version, 0U);
}

TEST_F(Orders, ANodeThatHadItsKeyFromAnAnswerBeginsAHistoryOnlyWithThePages) {
    change({.new_key = true});
    keys.hear_answer({}, answer_with(1, relay, wrap_for_relay()));
    ASSERT_EQ(keys.number(), 1U);
    const std::uint32_t name = short_name_of_key(history.keys.at(1));
    EXPECT_FALSE(keys.take_key(1, name, {}));
    EXPECT_TRUE(keys.take_key(1, name, history.pages));
    EXPECT_TRUE(keys.wrap_for(console));
}

TEST_F(Orders, AnIncidentBeginsOnlyAtTheIndexThatItsOwnAuthoritySignedFor) {
    const Bytes record = sign_admin_record(authority.signing_key(), NewIncident{212});
    EXPECT_TRUE(begins_incident(authority.public_key(), 213, record));
    EXPECT_FALSE(begins_incident(authority.public_key(), 212, record));
    EXPECT_FALSE(begins_incident(authority.public_key(), 214, record));
    EXPECT_FALSE(begins_incident(Authority{{8}}.public_key(), 213, record));
}

TEST_F(Orders, TheLongestHistoryFitsItsBoundAndComesBackOnlyFromItsOwnAuthority) {
    History longest{.serial = history_serial_max - 1,
                    .base_index = 9000,
                    .base_hash = ~LogHash{0},
                    .count = 571,
                    .roster = 600,
                    .ends = std::vector<HistoryEnd>(history_ends_max, {~HistoryName{0}, 9000}),
                    .first = relay,
                    .boot = BootId{~std::uint64_t{0}},
                    .key = 3,
                    .key_name = 4,
                    .orders = 5};
    longest.signed_record = sign_admin_record(authority.signing_key(), longest);
    longest.name = name_of_history(longest.signed_record);
    EXPECT_LE(longest.signed_record.size(), history_bytes_max);
    EXPECT_EQ(history_reader(authority.public_key())(longest.signed_record), longest);
    EXPECT_FALSE(history_reader(Authority{{8}}.public_key())(longest.signed_record));
}

TEST(History, OutweighsAnEarlierOneByMostOfTheRosterOrByMoreWeight) {
    const History truck{.serial = 1, .count = 4, .roster = 600};
    EXPECT_FALSE(outweighs(truck, History{}));
    EXPECT_FALSE(outweighs({.count = 300, .roster = 600}, History{}));
    EXPECT_TRUE(outweighs({.count = 301, .roster = 600}, History{}));
    EXPECT_TRUE(outweighs({.count = 5, .roster = 600}, truck));
    EXPECT_FALSE(outweighs({.count = 4, .roster = 600}, truck));
}

TEST(KeyNumber, CostsAFullLabelNothingAtFirstAndAnyFits) {
    const auto label_of = [](ViewNumber view, KeyNumber key) {
        return read_label(FrameCipher{{}}.seal({relay, BootId{1}, 5, view, key}, LabelForm::full, Bytes(1)))
            .value();
    };
    EXPECT_EQ(label_of(200, 0).bytes, 17);
    EXPECT_EQ(label_of(~ViewNumber{0}, ~KeyNumber{0}).origin.key, ~KeyNumber{0});
    const KeyAnswer answer{
        ~KeyNumber{0}, {{console, {{1}}}, {relay, {{2}, SittingName{9}}}}, ~ViewNumber{0}, true};
    EXPECT_EQ(read_key_answer(write_key_answer(answer)), answer);
    EXPECT_FALSE(read_label(write_key_answer(answer)));
}

}  // namespace
}  // namespace emberline
