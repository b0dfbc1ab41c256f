// One run of a store, repeated with a fault at each of its syncs, writes and reads in turn.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "core/disk/write_queue.h"
#include "store/faulty_disk.h"
#include "store/store.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

using Call = FaultyDisk::Call;

enum class Sequel : std::uint8_t {
    goes_on,          // the card recovers, and the run goes on to its end
    goes_on_evicted,  // likewise, and what a failed sync did not save has left the cache at once
    is_killed,        // at the first write that fails
    never_recovers,   // and the same calls go on failing through the next start
};

Bytes value_of(LogIndex index, std::size_t size) {
    return Bytes(size, static_cast<std::uint8_t>(index));
}

class Trial {
public:
    Trial(Call call, int number, Sequel sequel) : sequel_(sequel) {
        disk_.card.emplace();
        disk_.evicts_at_once = sequel == Sequel::goes_on_evicted;
        disk_.fault = {call, number, sequel == Sequel::never_recovers};
    }

    void start() {
        store_.reset();
        store_.emplace(root_ / "data", MeshId{1}, NodeId{7});
        writes_ = {};
        check_store();
    }

    void kill() {
        disk_.is_dead = true;
        store_.reset();
        disk_.is_dead = false;
    }

    // Like a node, it repeats a batch that failed. False if the run ends here.
    bool write(std::size_t size) {
        const LogIndex index = sizes_.size() + 1;
        writes_.put("tip", value_of(index, 1));
        writes_.put("record " + std::to_string(index), value_of(index, 300));
        writes_.put_entry(index, value_of(index, size));
        sizes_.push_back(size);
        for (int tries = 0; tries < 2; ++tries) {
            const WriteBatch batch = writes_.take_batch().value();
            try {
                store_->write(batch);
                writes_.on_durable(batch.id);
                told_ = index;
                return true;
            } catch (const std::runtime_error&) {
                writes_.on_failed(batch.id);
                check_store();
                if (sequel_ >= Sequel::is_killed) {
                    return false;
                }
            }
        }
        ADD_FAILURE() << "one fault failed two writes";
        return false;
    }

    // Whether the fault was met at all.
    bool finish() {
        const bool was_met = disk_.fault->calls_before < 0;
        disk_.fault = was_met && disk_.fault->lasts ? disk_.fault : std::nullopt;
        kill();
        start();
        kill();
        disk_.fault.reset();
        disk_.card->cut_power();
        start();
        return was_met;
    }

private:
    // Whatever it has confirmed, or has given as saved, must stay.
    void check_store() {
        ASSERT_EQ(store_->damage(), "");
        const Records records = store_->recover().records;
        const LogIndex tip = records.contains("tip") ? records.at("tip").at(0) : 0;
        ASSERT_GE(tip, told_);
        told_ = tip;
        ASSERT_EQ(records.size(), tip == 0 ? 0 : tip + 1);
        for (LogIndex index = 1; index <= tip; ++index) {
            ASSERT_TRUE(store_->read_entry(index) == value_of(index, sizes_.at(index - 1))) << index;
        }
    }

    Sequel sequel_;
    ScratchFolder root_;
    FaultyDisk disk_;
    std::optional<Store> store_;
    WriteQueue writes_;
    std::vector<std::size_t> sizes_;
    LogIndex told_ = 0;
};

// A new folder, a kill, and a clean stop, with writes around them.
void play(Trial& trial, std::size_t large) {
    trial.start();
    if (!trial.write(100) || !trial.write(large) || !trial.write(100)) {
        return;
    }
    trial.kill();
    trial.start();
    if (trial.write(100)) {
        trial.start();
        std::ignore = trial.write(100);
    }
}

// Gives the number of such calls in a run.
int fail_each(Call call, std::initializer_list<Sequel> sequels, std::size_t large = 2000) {
    spdlog::set_level(spdlog::level::off);
    for (int number = 0;; ++number) {
        for (const Sequel sequel : sequels) {
            SCOPED_TRACE(testing::Message() << "call " << number << ", sequel " << static_cast<int>(sequel));
            Trial trial{call, number, sequel};
            play(trial, large);
            if (!trial.finish() || testing::Test::HasFailure()) {
                return number;
            }
        }
    }
}

TEST(EveryFault, NoFailedSyncLosesWhatWasTold) {
    constexpr std::size_t fills_the_journal = 1'000'000;
    EXPECT_GT(fail_each(Call::sync,
                        {Sequel::goes_on, Sequel::goes_on_evicted, Sequel::is_killed, Sequel::never_recovers},
                        fills_the_journal),
              25);
}

TEST(EveryFault, NoFailedWriteLosesWhatWasTold) {
    EXPECT_GT(fail_each(Call::write, {Sequel::goes_on, Sequel::is_killed, Sequel::never_recovers}), 50);
}

TEST(EveryFault, NoFailedReadLosesWhatWasTold) {
    EXPECT_GT(fail_each(Call::read, {Sequel::goes_on, Sequel::is_killed}), 50);
}

}  // namespace
}  // namespace emberline
