#include "daemon/logbook/logbook.h"

#include <gmock/gmock.h>

#include "support/scratch_folder.h"

namespace emberline {
namespace {

using testing::HasSubstr;

class KeptLogbook : public testing::Test {
public:
    ScratchFolder scratch;
    std::optional<Logbook> logbook;

    KeptLogbook() { reopen(); }
    void reopen() {
        logbook.emplace(scratch / "data", NodeConfig{.id = NodeId{1}, .inheritance = {.entries = 1}});
    }
    void note(LogIndex index, ReceiptState receipt) {
        logbook->note(CommandUpdate{.index = index, .receipts = {{NodeId{7}, receipt}}});
    }
    void save(const WriteBatch& batch) {
        logbook->store().write(batch);
        logbook->on_saved(batch);
    }
    [[nodiscard]] EntryRecord record(LogIndex index) const {
        return logbook->record_of({.index = index, .console = NodeId{1}});
    }
};

TEST_F(KeptLogbook, WhatChangesDuringAWriteIsSavedByTheNext) {
    logbook->note(DayClock::Reading{.delivered = 2, .unbroken_since = -1});
    note(2, ReceiptState::delivered);
    const WriteBatch first = logbook->unsaved();
    logbook->note(DayClock::Reading{.delivered = 3, .unbroken_since = -1});
    note(2, ReceiptState::done);
    save(first);
    save(logbook->unsaved());
    EXPECT_TRUE(logbook->unsaved().entries.empty() && logbook->unsaved().records.empty());

    reopen();
    EXPECT_THAT(record(2).receipts, HasSubstr(R"("state":"done")"));
    EXPECT_EQ(record(3).time, "1970-01-01T00:00:00Z");
    EXPECT_FALSE(record(3).estimated);
    EXPECT_EQ(record(1).time, "") << "it was inherited from another mesh";
}

TEST_F(KeptLogbook, AStampsLeadDoesNotMakeItsTimeOfDayLater) {
    logbook->note(DayClock::Reading{.delivered = 3, .unbroken_since = -1, .stamp_s = 0.25});
    Entry ahead{.index = 3, .console = NodeId{1}, .stamp = 400};
    ahead.lead = 400;
    ASSERT_EQ(record(2).time, "1970-01-01T00:00:00Z");
    EXPECT_EQ(logbook->record_of(ahead).time, record(2).time);
}

TEST_F(KeptLogbook, TakesARetryOfWhichItHasNoReceipts) {
    logbook->note(
        CommandUpdate{.index = 2, .receipts = {{NodeId{7}, ReceiptState::done}}, .is_repeat = true});
    EXPECT_THAT(record(2).receipts, HasSubstr(R"("state":"done")"));
}

TEST_F(KeptLogbook, ALateRetryOnlyAddsToTheReceipts) {
    using enum ReceiptState;
    logbook->note(CommandUpdate{.index = 2,
                                .receipts = {{NodeId{7}, done}, {NodeId{8}, failed}, {NodeId{9}, delivered}},
                                .reasons = {{NodeId{8}, "jammed"}}});
    save(logbook->unsaved());
    CommandUpdate retry{.index = 2,
                        .receipts = {{NodeId{7}, delivered}, {NodeId{8}, unknown}, {NodeId{9}, done}}};
    retry.is_repeat = true;
    logbook->note(retry);
    save(logbook->unsaved());
    reopen();
    logbook->recall(retry);
    EXPECT_EQ(record(2).receipts,
              R"([{"target":7,"state":"done"},{"target":8,"state":"failed","reason":"jammed"},)"
              R"({"target":9,"state":"done"}])"
              "\n");
}

TEST_F(KeptLogbook, WhatCannotBeSavedIsBounded) {
    for (LogIndex index = 1; index <= commands_known_max + 1; ++index) {
        note(index, ReceiptState::done);
    }
    EXPECT_EQ(record(1).receipts, "");
    EXPECT_THAT(record(2).receipts, HasSubstr("done"));
}

}  // namespace
}  // namespace emberline
