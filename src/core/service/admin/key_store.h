#pragma once

#include "core/link/key_feed.h"
#include "core/service/roster/admin_chain.h"

namespace emberline {

// The key that a node uses, and every node's wrap of it. The wraps come in the log, and are held as notices
// once their key is in use, for the nodes that missed them. A node takes none from a log that its own
// has parted from, and goes back only while it has delivered nothing.
class KeyStore final : public KeyFeed {
public:
    KeyStore(const NodeConfig& config, const Records& records, WriteQueue& writes, GossipStore& gossip_store);

    // Takes a page from the log, if its order is in force.
    void add_page(const KeyPage& page, ByteView signed_page);
    void hear(const Notice& notice);
    void follow_view(ViewNumber view, bool is_provisional);
    void follow_order(SittingName sitting, bool order_works);
    // Under the key that this node has.
    void ask_whether_mesh_is_near(std::function<bool(Instant)> may_be) {
        may_have_mesh_near_ = std::move(may_be);
    }
    [[nodiscard]] bool lacks(const KeyPage& page) const;
    // The newest later key of which all pages are here.
    [[nodiscard]] std::optional<KeyNumber> next() const { return next_; }
    // Does nothing at a node that was given no wrap.
    void switch_to_next();
    // To the key of its bundle. That leaves it as it was when it started empty.
    void go_back();
    // Moves to the key with that number and short name, unless it is in use. False, with no change, unless
    // all its pages are there, and one has a wrap for this node.
    [[nodiscard]] bool take_key(KeyNumber later, std::uint32_t short_name,
                                std::span<const Bytes> signed_pages);
    // The key that a restart would bring back. A later one is used at once, since a node that cannot write
    // still forwards, but only this one may be told.
    [[nodiscard]] KeyNumber saved_number() const;
    // Neighbours have for some time been of another history, under a key that no answer will bring.
    [[nodiscard]] bool hears_other_history(Instant now) const;
    [[nodiscard]] std::optional<Instant> heard_of_later_key() const { return heard_of_later_key_; }
    [[nodiscard]] bool take_news() { return std::exchange(news_, false); }
    [[nodiscard]] bool has_news() const { return news_; }

    void hear_key(Instant now, KeyNumber later) override;
    void hear_of_later_key(Instant now) override { heard_of_later_key_ = now; }
    void hear_answer(Instant now, const KeyAnswer& answer) override;
    void hear_of_working_key(Instant now, KeyNumber other) override;
    [[nodiscard]] bool order_works() const override { return order_works_; }
    [[nodiscard]] bool has_key_on_trial() const override;
    [[nodiscard]] std::optional<KeyWrap> wrap_for(NodeId node) const override;
    [[nodiscard]] std::optional<MeshKey> open(KeyNumber wrapped, const KeyWrap& wrap) const override;

private:
    struct Pages {
        std::map<std::size_t, Bytes> signed_pages;
        std::map<NodeId, KeyWrap> wraps;
        std::map<IdGroup, KeyWrap> group_wraps;

        void add(const KeyPage& page, ByteView signed_page);
        [[nodiscard]] std::optional<KeyWrap> wrap_for(NodeId node) const;
    };

    struct Spell {
        Instant first;
        Instant last;
    };
    struct Sought {
        Instant until;
        ViewNumber left = 0;  // this node's own then
    };

    static void prolong(std::optional<Spell>& spell, Instant now);
    [[nodiscard]] bool gives_way_to(Instant now, const KeyAnswer& answer);
    void load_key(const Records& records);
    [[nodiscard]] bool keep(const KeyPage& page, ByteView signed_page);
    [[nodiscard]] std::optional<MeshKey> open_later(KeyNumber later, const KeyWrap& wrap) const;
    bool unwrap(KeyNumber later, const KeyWrap& wrap);
    void switch_to(KeyNumber later);
    void drop_pages_before(KeyNumber limit);

    const NodeConfig& config_;
    WriteQueue& writes_;
    GossipStore& gossip_store_;
    std::map<KeyNumber, Pages> pages_;  // of the key in use, and later ones
    std::optional<KeyNumber> next_;
    ViewNumber view_ = 0;
    SittingName sitting_{};
    bool order_works_ = false;
    std::function<bool(Instant)> may_have_mesh_near_ = [](Instant) { return false; };
    bool is_provisional_ = false;
    std::optional<Spell> other_history_;
    std::optional<Spell> outdone_;  // by answers from another sitting, where alone an order works
    std::optional<Sought> sought_;  // the history for which it went back, on the word of a call
    WriteId key_write_ = 0;
    KeyNumber saved_before_ = 0;  // until that write is durable
    std::optional<Instant> heard_of_later_key_;
    bool news_ = false;
};

}  // namespace emberline
