#pragma once

#include <array>
#include <string_view>

/// What vendors call their columns, as heading_key() gives them. In each list the best comes first.
namespace comove::headings {

/// Where a vendor has several times, the one by which it orders its rows.
inline constexpr auto kTime = std::to_array<std::string_view>({"tsrecv",
                                                               "siptimestamp",
                                                               "transactiontime",
                                                               "ts",
                                                               "timestamp",
                                                               "datetime",
                                                               "timem",
                                                               "time",
                                                               "windowstart",
                                                               "quotetime",
                                                               "tsevent",
                                                               "eventtime",
                                                               "participanttimestamp",
                                                               "localtimestamp",
                                                               "timestamputc",
                                                               "datetimeutc",
                                                               "timeutc",
                                                               "unixtime",
                                                               "epoch",
                                                               "date",
                                                               "tradedate",
                                                               "t"});

inline constexpr auto kDate = std::to_array<std::string_view>({"date", "tradedate", "day"});

inline constexpr auto kSymbol = std::to_array<std::string_view>(
    {"symbol", "ticker", "sym", "symroot", "instrument", "ric", "security", "stock", "pair",
     "rawsymbol", "tradingsymbol", "isin", "instrumentid", "s"});

inline constexpr auto kSuffix = std::to_array<std::string_view>({"symsuffix"});

/// The national best comes before one venue's own.
inline constexpr auto kBid = std::to_array<std::string_view>(
    {"bestbidprice", "bestbid", "bid", "bidprice", "bidpx00", "bidpx", "bp"});

inline constexpr auto kAsk = std::to_array<std::string_view>(
    {"bestofferprice", "bestaskprice", "bestask", "bestoffer", "ask", "askprice", "offerprice",
     "offer", "askpx00", "askpx", "ap"});

inline constexpr auto kPrice =
    std::to_array<std::string_view>({"mid", "midprice", "price", "last", "lastprice", "ltp",
                                     "tradeprice", "close", "closeprice", "adjclose"});

/// Columns that are never symbols, and are not needed.
inline constexpr auto kOther = std::to_array<std::string_view>(
    {"open", "high", "low", "volume", "size", "qty", "quantity", "vwap", "bidsize", "asksize",
     "exchange", "dividends", "stocksplits"});

}  // namespace comove::headings
