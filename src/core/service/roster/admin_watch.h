#pragma once

#include "core/service/command/judged_log.h"
#include "core/service/roster/admin_chain.h"

namespace emberline {

// Whether this node may lack some of the authority's records. It reads them in its log. Those in a gap, or
// before a late start, come as notices, and nothing says when the last has come. So it asks for a digest of
// the records up to an index, and any node that knows them answers. There is one such notice, for the
// furthest index.
class AdminWatch {
public:
    AdminWatch(const Records& records, Log& log, const AdminChain& chain, WriteQueue& writes,
               GossipStore& gossip);

    // A key has the number of the record that made it.
    void note_key(KeyNumber number) { key_ = number; }
    // The chain passes over a record unless it has all those before.
    void note_possible_record(LogIndex index);
    [[nodiscard]] static bool is_its(const NoticeKey& key);
    void hear(const Notice& notice);
    // Call it before the chain enters another.
    void leave_history();
    void ask();
    // Answers, or makes use of an answer. Call it after each notice of the authority's.
    void step();
    // Call it about once a second.
    void look();

    [[nodiscard]] bool knows_all_through(LogIndex index) const;
    // These two speak of the records before the end of the delivered log.
    [[nodiscard]] bool may_lack_some() const {
        const LogIndex skipped = log_.state().base.index;  // it may fall, when a provisional log starts over
        return skipped > 0 && skipped != known_through_;
    }
    [[nodiscard]] bool lacks_some() const;
    // It knows every record that the mesh had when this node last heard of it.
    [[nodiscard]] bool is_abreast() const;

private:
    struct Answer {
        LogPosition through;
        std::uint64_t digest = 0;
    };

    // No record after this index has passed unread.
    [[nodiscard]] LogIndex last_unread() const;
    [[nodiscard]] bool matches_answer_through(LogIndex index) const;
    void answer();

    Log& log_;
    const AdminChain& chain_;
    WriteQueue& writes_;
    GossipStore& gossip_;
    KeyNumber key_ = 0;
    LogIndex known_through_ = 0;
    LogIndex passed_over_ = 0;
    std::optional<Answer> answer_;  // the last, which a later question displaces among the notices
};

}  // namespace emberline
