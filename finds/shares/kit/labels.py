from books_rig import *
c=Cluster()
for label,book in [("Tech'","Tech"),("(Tech)","Tech"),("Tech&","Tech"),("Tech＋","Tech"),("Tech€","Tech"),("Tech’","Tech"),("Tech 日本","Tech"),("Tech α","Tech"),("Tech²","Tech"),("Tech ()","Tech"),("Tech (€)","Tech"),("Tech-","Tech"),("-Tech","Tech"),("_Tech","Tech"),("Tech —","Tech"),("Tech (EU)","Tech-EU"),("Crédit EU","Credit-EU"),("Macro L/S","Macro-L-S"),("Traders'","Traders")]:
    c.must("PUT",f"/v1/books/{book}",{"positions":{"KO":1}}); f=folder()/"t.csv"; f.write_text(f"{label},AAPL,5\n")
    d=c.run("books","follow","--to-end",f,check=False); print(label,d.returncode,c.must("GET",f"/v1/books/{book}")["positions"],d.said[-110:])
