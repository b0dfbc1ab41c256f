#pragma once

#include "core/repair/refill_fetcher.h"

namespace emberline {

struct RefillSymbol {
    BlockNumber block = 0;
    Layer layer = 0;
    Combination combination;
};

// The side of refill that has entries, or symbols of them. It keeps an estimate of what each neighbour still
// lacks, lowered by what it sends and overhears, and speaks while it has something that one of them has not.
class RefillServer {
public:
    RefillServer(LogFeed& log, const RefillFetcher& fetcher, Seed seed)
        : log_(log), fetcher_(fetcher), random_(seed) {}

    void hear_wants(Instant now, NodeId neighbour, const Wants& wants);
    // Another node sent a symbol that was no news to us.
    void overhear(NodeId sender, BlockNumber block, Layer layer);
    // A neighbour may still lack a little of each block that it last reported.
    void doubt(NodeId neighbour);
    // What we can offer has changed.
    void reconsider() { offers_.reset(); }

    [[nodiscard]] bool has_offer(Instant now);
    [[nodiscard]] RefillSymbol take_symbol();  // if it has an offer

private:
    struct Client {
        Wants wants;
        std::vector<double> deficits;  // our estimates, by block
        Instant heard;
    };

    struct Offer {
        BlockNumber block = 0;
        Layer layer = 0;
        EntrySet columns;
        double surplus = 0;  // the symbols that we have and the client is thought to lack
    };

    [[nodiscard]] std::vector<Offer> find_offers() const;
    [[nodiscard]] Offer draw_offer(const std::vector<Offer>& offers);
    [[nodiscard]] std::size_t symbols_held(const Offer& offer) const;
    [[nodiscard]] const Combination* partial_row(const Offer& offer, Column column) const;
    void discount(NodeId sender, BlockNumber block, Layer layer, double symbols);

    LogFeed& log_;
    const RefillFetcher& fetcher_;
    Random random_;
    std::map<NodeId, Client> clients_;
    std::optional<std::vector<Offer>> offers_;  // by block; nothing when they need finding again
};

}  // namespace emberline
